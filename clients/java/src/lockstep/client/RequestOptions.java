package lockstep.client;

import java.time.Duration;
import java.util.Objects;

/** How one request is sent. Without an id the client makes one for a write. The timeout is at most five minutes. */
public record RequestOptions(Data id, Duration timeout) {
    public static final RequestOptions DEFAULT = new RequestOptions(null, Duration.ofSeconds(10));

    public RequestOptions {
        if (Data.EMPTY.equals(id)) throw new IllegalArgumentException("the id is empty, so a repeat would run again: give one, or none");
        if (timeout.isNegative() || timeout.isZero()) throw new IllegalArgumentException("the timeout must be positive");
    }

    /** Under one id a request takes effect at most once, however often it is sent. */
    public static RequestOptions withId(Data id) {
        return new RequestOptions(Objects.requireNonNull(id, "id"), DEFAULT.timeout);
    }

    public static RequestOptions withId(String id) {
        return withId(Data.of(id));
    }

    public RequestOptions within(Duration other) {
        return new RequestOptions(id, other);
    }

    long deadlineMs() {
        var max = Duration.ofMinutes(5);
        return Seen.nowMs() + (timeout.compareTo(max) < 0 ? timeout : max).toMillis();
    }
}
