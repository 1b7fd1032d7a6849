package dev.cohash.rpc;

/**
 * A record that is answered with one response.
 *
 * @param <R> the response class, which has no type parameters; {@link Acknowledgement} if the
 *     response carries no data
 */
@SuppressWarnings("UnusedTypeParameter") // Transport reads R to decode the response.
public interface Request<R> {}
