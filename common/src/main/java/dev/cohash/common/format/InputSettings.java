package dev.cohash.common.format;

import java.time.ZoneId;

/** The session settings that decide the value of a date or timestamp literal. */
public record InputSettings(ZoneId timeZone, DateOrder dateOrder) {}
