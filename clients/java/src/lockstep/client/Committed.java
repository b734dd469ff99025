package lockstep.client;

import java.time.Duration;
import java.util.List;

/** What a call returned or a read found. {@code age} is at most how old the rows of a read with {@code maxAge} were. */
public record Committed(Position position, Data result, List<Row> rows, Duration age) {}
