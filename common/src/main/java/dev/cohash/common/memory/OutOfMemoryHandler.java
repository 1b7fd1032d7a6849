package dev.cohash.common.memory;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends the process when an allocation fails, as {@code -XX:+ExitOnOutOfMemoryError} does, unless
 * the thread is in a {@link QueryComputation}, whose state is discarded with its query, or in
 * {@link #tryConversion}. The JVM's tool interface (JVM TI) reports the failure before the error is
 * thrown, so no handler in Raft, Netty or storage can continue after it.
 */
@SuppressWarnings("restricted")
public final class OutOfMemoryHandler {
  /** The exit status of {@code -XX:+ExitOnOutOfMemoryError}. */
  private static final int EXIT_STATUS = 3;

  // From jni.h and jvmti.h. The specification numbers the JVM TI functions from 1.
  private static final int GET_ENV_INDEX = 6;
  private static final int SET_EVENT_NOTIFICATION_MODE_INDEX = 2 - 1;
  private static final int SET_EVENT_CALLBACKS_INDEX = 122 - 1;
  private static final int ADD_CAPABILITIES_INDEX = 142 - 1;
  private static final int JVMTI_VERSION_1_2 = 0x30010200;
  private static final int JVMTI_ENABLE = 1;
  private static final int JVMTI_MIN_EVENT_TYPE = 50;
  private static final int JVMTI_EVENT_RESOURCE_EXHAUSTED = 80;
  private static final int JVMTI_RESOURCE_EXHAUSTED_THREADS = 4;
  private static final long HEAP_EVENTS_CAPABILITY = 1L << 39;

  /** Pointers are longs, because a {@code MemorySegment} argument would be allocated. */
  private static final FunctionDescriptor CALLBACK =
      FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG);

  /** A method handle allocates when it is customized, after 127 calls. */
  private static final int WARM_UP_CALL_COUNT = 160;

  private static final Linker LINKER = Linker.nativeLinker();
  private static final FileOutputStream STANDARD_ERROR = new FileOutputStream(FileDescriptor.err);
  private static final byte[] EXIT_MESSAGE =
      "Terminating due to java.lang.OutOfMemoryError outside a query\n".getBytes(UTF_8);

  private static final Set<Thread> CONVERTING_THREADS = ConcurrentHashMap.newKeySet();

  private static volatile boolean isInstalled;
  private static volatile boolean isExiting;

  private OutOfMemoryHandler() {}

  /** Installs this handler and the {@link HeapGuard}, for a process that runs one server. */
  public static synchronized void installHandler() {
    if (isInstalled) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      registerCallback(findToolInterface(arena), createCallback(), arena);
    } catch (Throwable error) {
      throw new IllegalStateException("cannot subscribe to the JVM's allocation failures", error);
    }
    isInstalled = true;
    ArrayFootprint.readRegionSize();
    QueryComputation.setGuard(new HeapGuard(new JvmHeap()));
  }

  /**
   * Runs an update of state that outlives the query of this thread. A failed allocation would leave
   * the update incomplete, so it ends the process.
   */
  public static <T extends @Nullable Object> T runSharedUpdate(Supplier<T> update) {
    try {
      return update.get();
    } catch (OutOfMemoryError error) {
      exitProcess();
      throw error;
    }
  }

  /**
   * Runs {@code conversion}, which has no effect but its result, such as the decoding of a message.
   * Returns empty if the heap has no room for it.
   */
  public static <T> Optional<T> tryConversion(Supplier<T> conversion) {
    Thread thread = Thread.currentThread();
    boolean isOutermost = CONVERTING_THREADS.add(thread);
    try {
      return Optional.of(conversion.get());
    } catch (OutOfMemoryError _) {
      return Optional.empty();
    } finally {
      if (isOutermost) {
        CONVERTING_THREADS.remove(thread);
      }
    }
  }

  /** As {@link #runSharedUpdate}, without a result. */
  public static void runSharedAction(Runnable update) {
    runSharedUpdate(
        () -> {
          update.run();
          return true;
        });
  }

  /** Does nothing unless the handler is installed. */
  static void exitProcess() {
    if (!isInstalled) {
      return;
    }
    try {
      if (!isExiting) {
        isExiting = true;
        STANDARD_ERROR.write(EXIT_MESSAGE);
        // This allocates. If that fails too, the nested call halts.
        STANDARD_ERROR.write(
            Throwables.getStackTraceAsString(new Throwable(Thread.currentThread().getName()))
                .getBytes(UTF_8));
      }
    } catch (IOException _) {
      // The exit status remains.
    } finally {
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
  }

  /** Runs on the thread whose allocation failed. If it throws, the JVM aborts. */
  @SuppressWarnings("UnusedMethod") // Called through a method handle.
  private static void handleExhaustion(int flags) {
    if ((flags & JVMTI_RESOURCE_EXHAUSTED_THREADS) == 0
        && !CONVERTING_THREADS.contains(Thread.currentThread())
        && !QueryComputation.recordExhaustion()) {
      exitProcess();
    }
  }

  private static MemorySegment createCallback() throws Throwable {
    MethodHandle handler =
        MethodHandles.lookup()
            .findStatic(
                OutOfMemoryHandler.class,
                "handleExhaustion",
                FunctionDescriptor.ofVoid(JAVA_INT).toMethodType());
    MemorySegment callback =
        LINKER.upcallStub(
            MethodHandles.permuteArguments(handler, CALLBACK.toMethodType(), 2),
            CALLBACK,
            Arena.global());
    // Links and initializes all that the callback uses, while there is memory for that.
    MethodHandle caller = LINKER.downcallHandle(callback, CALLBACK);
    for (int callIndex = 0; callIndex < WARM_UP_CALL_COUNT; callIndex++) {
      caller.invokeExact(0L, 0L, 0, 0L, 0L);
    }
    STANDARD_ERROR.write(EXIT_MESSAGE, 0, 0);
    Runtime.getRuntime().removeShutdownHook(Thread.currentThread()); // Initializes what halt uses.
    return callback;
  }

  private static MemorySegment findToolInterface(Arena arena) throws Throwable {
    Path library =
        Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm"));
    MemorySegment result = arena.allocate(ADDRESS);
    int status =
        (int)
            LINKER
                .downcallHandle(
                    SymbolLookup.libraryLookup(library, Arena.global())
                        .findOrThrow("JNI_GetCreatedJavaVMs"),
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, ADDRESS))
                .invokeExact(result, 1, arena.allocate(JAVA_INT));
    checkState(status == 0, "JNI_GetCreatedJavaVMs returned %s", status);
    callFunction(result.get(ADDRESS, 0), GET_ENV_INDEX, result, JVMTI_VERSION_1_2);
    return result.get(ADDRESS, 0);
  }

  private static void registerCallback(MemorySegment jvmti, MemorySegment callback, Arena arena)
      throws Throwable {
    callFunction(
        jvmti, ADD_CAPABILITIES_INDEX, arena.allocateFrom(JAVA_LONG, HEAP_EVENTS_CAPABILITY, 0));
    int callbackIndex = JVMTI_EVENT_RESOURCE_EXHAUSTED - JVMTI_MIN_EVENT_TYPE;
    MemorySegment callbacks = arena.allocate(ADDRESS, callbackIndex + 1);
    callbacks.setAtIndex(ADDRESS, callbackIndex, callback);
    callFunction(jvmti, SET_EVENT_CALLBACKS_INDEX, callbacks, (int) callbacks.byteSize());
    callFunction(
        jvmti,
        SET_EVENT_NOTIFICATION_MODE_INDEX,
        JVMTI_ENABLE,
        JVMTI_EVENT_RESOURCE_EXHAUSTED,
        MemorySegment.NULL);
  }

  /**
   * Calls an entry of the function table that {@code receiver} points to. Each argument is an int
   * or a pointer.
   */
  private static void callFunction(MemorySegment receiver, int functionIndex, Object... arguments)
      throws Throwable {
    MemorySegment function =
        receiver
            .reinterpret(ADDRESS.byteSize())
            .get(ADDRESS, 0)
            .reinterpret(ADDRESS.byteSize() * (functionIndex + 1))
            .getAtIndex(ADDRESS, functionIndex);
    FunctionDescriptor descriptor = FunctionDescriptor.of(JAVA_INT, ADDRESS);
    for (Object argument : arguments) {
      MemoryLayout layout = argument instanceof Integer ? JAVA_INT : ADDRESS;
      descriptor = descriptor.appendArgumentLayouts(layout);
    }
    Object status =
        LINKER.downcallHandle(function, descriptor).bindTo(receiver).invokeWithArguments(arguments);
    checkState(status.equals(0), "function %s returned %s", functionIndex, status);
  }
}
