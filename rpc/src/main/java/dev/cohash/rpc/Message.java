package dev.cohash.rpc;

/** A record that is sent in one direction, without a response or a delivery guarantee. */
public interface Message {}
