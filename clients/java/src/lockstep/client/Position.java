package lockstep.client;

import java.io.Serializable;

/** A place in the one total order: by epoch, then by index. */
public record Position(long epoch, long index) implements Serializable {}
