package lockstep.client;

import java.io.Serializable;
import java.time.Duration;

/** Why a request did not commit. {@code retryAfter} is zero if the cluster gave no advice. */
public record Reason(String code, String message, boolean retryable, Duration retryAfter) implements Serializable {
    static Reason passing(String code, String message) {
        return new Reason(code, message, true, Duration.ZERO);
    }

    static Reason parse(Json json) {
        var retryAfter = Duration.ofMillis(json.get("retry_after_ms").number());
        return new Reason(json.get("code").text(), json.get("message").text(), json.get("retryable").flag(), retryAfter);
    }
}
