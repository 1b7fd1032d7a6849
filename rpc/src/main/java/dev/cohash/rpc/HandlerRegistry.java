package dev.cohash.rpc;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import com.google.common.reflect.TypeToken;
import dev.cohash.common.codec.WireCodec;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The handlers of one {@link Transport}, by the type id that identifies a class on the wire. */
public final class HandlerRegistry {
  /** A handler and the class that it accepts. No other class is ever decoded from a peer. */
  public record Handler(Class<?> type, BiFunction<Address, Object, CompletableFuture<?>> function) {
    /** Invokes the handler, and returns its response or its exception as a future. */
    public CompletableFuture<?> invokeHandler(Address sender, Object value) {
      try {
        return function.apply(sender, value);
      } catch (RuntimeException exception) {
        return CompletableFuture.failedFuture(exception);
      }
    }
  }

  private static final CompletableFuture<?> NO_RESPONSE =
      CompletableFuture.completedFuture(new Acknowledgement());

  private static final ClassValue<Long> TYPE_IDS =
      new ClassValue<>() {
        @Override
        protected Long computeValue(Class<?> type) {
          return Hashing.farmHashFingerprint64()
              .hashUnencodedChars(WireCodec.getTypeName(type))
              .asLong();
        }
      };

  private static final ClassValue<Class<?>> RESPONSE_TYPES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
          return TypeToken.of(type).resolveType(Request.class.getTypeParameters()[0]).getRawType();
        }
      };

  private final Map<Long, Handler> handlers = new ConcurrentHashMap<>();

  public static long getTypeId(Class<?> type) {
    return TYPE_IDS.get(type);
  }

  @SuppressWarnings("unchecked") // The class is the request's argument for R.
  public static <R> Class<R> getResponseType(Request<R> request) {
    return (Class<R>) RESPONSE_TYPES.get(request.getClass());
  }

  public <M> void addMessageHandler(Class<M> type, BiConsumer<Address, M> handler) {
    addHandler(
        new Handler(
            type,
            (sender, value) -> {
              handler.accept(sender, type.cast(value));
              return NO_RESPONSE;
            }));
  }

  public <Q, R> void addRequestHandler(Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    addHandler(new Handler(type, (_, value) -> handler.apply(type.cast(value))));
  }

  public @Nullable Handler findHandler(long typeId) {
    return handlers.get(typeId);
  }

  private void addHandler(Handler handler) {
    Handler previous = handlers.putIfAbsent(getTypeId(handler.type()), handler);
    checkState(previous == null, "%s already has a handler", handler.type().getName());
  }
}
