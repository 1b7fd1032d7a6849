package dev.cohash.engine.profile;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import com.google.common.reflect.TypeToken;
import com.sun.management.ThreadMXBean;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.PlanPrinter;
import dev.cohash.engine.column.ChunkConsumer;
import dev.cohash.engine.operator.Operator;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the operators of any number of executions, by plan node. The CPU time and allocations of
 * a thread are charged to the innermost operator that it is calling or building. Thread-safe.
 */
public final class OperatorProfiler {
  /** Measures nothing, and leaves each operator as it is. */
  public static final OperatorProfiler DISABLED = new OperatorProfiler(false);

  private static final int MAX_DESCRIPTION_CHARS = 100;

  private static final class Counters {
    final PlanNode node;
    final String description;
    final LongAdder rowCount = new LongAdder();
    final LongAdder cpuNanos = new LongAdder();
    final LongAdder allocatedBytes = new LongAdder();

    Counters(PlanNode node, String description) {
      this.node = node;
      this.description = description;
    }
  }

  /** Confined to one thread. */
  private static final class ThreadMeter {
    static final ThreadLocal<ThreadMeter> CURRENT = ThreadLocal.withInitial(ThreadMeter::new);

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private @Nullable Counters charged;
    private long cpuNanos;
    private long allocatedBytes;

    /** Charges {@code next} from now on, and returns the counters that were charged until now. */
    @Nullable Counters switchCounters(@Nullable Counters next) {
      long currentCpuNanos = threads.getCurrentThreadCpuTime();
      long currentAllocatedBytes = threads.getCurrentThreadAllocatedBytes();
      Counters previous = charged;
      if (previous != null) {
        previous.cpuNanos.add(currentCpuNanos - cpuNanos);
        previous.allocatedBytes.add(currentAllocatedBytes - allocatedBytes);
      }
      charged = next;
      cpuNanos = currentCpuNanos;
      allocatedBytes = currentAllocatedBytes;
      return previous;
    }
  }

  private final boolean isEnabled;

  @SuppressWarnings("IdentityHashMapUsage") // Equal subtrees are different operators.
  private final Map<PlanNode, Counters> countersByNode = new IdentityHashMap<>();

  /** In order of creation. */
  private final List<Counters> allCounters = new ArrayList<>();

  private OperatorProfiler(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  public static OperatorProfiler createProfiler(boolean isEnabled) {
    return isEnabled ? new OperatorProfiler(true) : DISABLED;
  }

  public boolean isEnabled() {
    return isEnabled;
  }

  /**
   * Builds the operator of {@code node} with {@code factory}, and measures it. The operator may be
   * or call another one of the same node. The result implements only its public interfaces.
   *
   * @param tableNames returns the name of a table, given its id
   */
  public Operator profileOperator(
      PlanNode node, IntFunction<String> tableNames, Supplier<Operator> factory) {
    if (!isEnabled) {
      return factory.get();
    }
    Counters counters = getCounters(node, tableNames);
    ThreadMeter meter = ThreadMeter.CURRENT.get();
    Counters caller = meter.switchCounters(counters);
    try {
      return createProxy(factory.get(), counters);
    } finally {
      meter.switchCounters(caller);
    }
  }

  /**
   * Returns one tree for each plan that has run. It omits the nodes that have no operator of their
   * own, whose work counts in the operator above them.
   */
  public synchronized List<OperatorProfile> listProfiles() {
    if (allCounters.isEmpty()) {
      return List.of();
    }
    Set<PlanNode> inputNodes = Sets.newIdentityHashSet();
    allCounters.forEach(counters -> collectInputs(counters.node, inputNodes));
    return OperatorProfile.mergeTrees(
        allCounters.stream()
            .filter(counters -> !inputNodes.contains(counters.node))
            .flatMap(counters -> createTrees(counters.node).stream())
            .toList());
  }

  private static void collectInputs(PlanNode node, Set<PlanNode> inputNodes) {
    for (PlanNode input : node.getInputs()) {
      if (inputNodes.add(input)) {
        collectInputs(input, inputNodes);
      }
    }
  }

  private List<OperatorProfile> createTrees(PlanNode node) {
    List<OperatorProfile> inputs = new ArrayList<>();
    node.getInputs().forEach(input -> inputs.addAll(createTrees(input)));
    Counters counters = countersByNode.get(node);
    return counters == null
        ? inputs
        : List.of(
            new OperatorProfile(
                counters.description,
                counters.rowCount.sum(),
                counters.cpuNanos.sum(),
                counters.allocatedBytes.sum(),
                inputs));
  }

  private synchronized Counters getCounters(PlanNode node, IntFunction<String> tableNames) {
    Counters counters = countersByNode.get(node);
    if (counters == null) {
      counters = new Counters(node, describeNode(node, tableNames));
      countersByNode.put(node, counters);
      allCounters.add(counters);
    }
    return counters;
  }

  /** A scan applies the filter above it, so the two are one operator. */
  private static String describeNode(PlanNode node, IntFunction<String> tableNames) {
    String text = PlanPrinter.formatNode(node, tableNames).strip();
    if (node instanceof PlanNode.Filter(PlanNode.Scan scan, _)) {
      text = "Scan %s, %s".formatted(tableNames.apply(scan.tableId()), text);
    }
    return Ascii.truncate(text, MAX_DESCRIPTION_CHARS, "...");
  }

  /** A proxy also forwards the default methods, which an operator may override with faster ones. */
  private static Operator createProxy(Operator operator, Counters counters) {
    if (Proxy.isProxyClass(operator.getClass())
        && Proxy.getInvocationHandler(operator) instanceof Handler handler
        && handler.counters().equals(counters)) {
      return operator;
    }
    Class<?>[] interfaces =
        TypeToken.of(operator.getClass()).getTypes().interfaces().rawTypes().stream()
            .filter(type -> Modifier.isPublic(type.getModifiers()) && !type.isSealed())
            .toArray(Class<?>[]::new);
    return (Operator)
        Proxy.newProxyInstance(
            Operator.class.getClassLoader(), interfaces, new Handler(operator, counters));
  }

  private record Handler(Operator operator, Counters counters) implements InvocationHandler {
    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
        throws Throwable {
      ThreadMeter meter = ThreadMeter.CURRENT.get();
      Counters caller = meter.switchCounters(counters);
      try {
        if (arguments != null && arguments[0] instanceof ChunkConsumer consumer) {
          arguments[0] = chargeCaller(consumer, caller, (Operator) proxy);
        }
        Object result = method.invoke(operator, arguments);
        boolean returnsRows =
            method.getName().equals("nextChunk") || method.getName().equals("streamChunks");
        if (returnsRows && !counters.equals(caller)) {
          counters.rowCount.add(((Number) result).longValue());
        }
        return result;
      } catch (InvocationTargetException e) {
        throw e.getCause();
      } finally {
        meter.switchCounters(caller);
      }
    }

    /** The work of {@code consumer} is the caller's, except for the columns that it requests. */
    private ChunkConsumer chargeCaller(
        ChunkConsumer consumer, @Nullable Counters caller, Operator proxy) {
      return (columns, rowCount) -> {
        ThreadMeter meter = ThreadMeter.CURRENT.get();
        Counters producer = meter.switchCounters(caller);
        try {
          consumer.consumeChunk(columns.equals(operator) ? proxy : columns, rowCount);
        } finally {
          meter.switchCounters(producer);
        }
      };
    }
  }
}
