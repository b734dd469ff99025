package lockstep.client;

import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/** An answer of the API, or the client's own in its place. */
record Answer(String status, Reason reason, Json body, HttpHeaders headers) {
    private static final Set<String> STATUSES = Set.of("committed", "aborted", "saved", "refused", "unknown");
    private static final HttpHeaders NO_HEADERS = HttpHeaders.of(Map.of(), (name, value) -> true);

    Answer(Json body) {
        this(body, NO_HEADERS);
    }

    private Answer(Json body, HttpHeaders headers) {
        this(body.get("status").text(), Reason.parse(body.get("reason")), body, headers);
    }

    Answer(String status, Reason reason) {
        this(status, reason, Json.NONE, NO_HEADERS);
    }

    Answer(String status, String code, String message) {
        this(status, Reason.passing(code, message));
    }

    /** What is not the API's own, such as a balancer's error page, leaves the request in doubt. */
    static Answer parse(HttpResponse<String> response) {
        Json body;
        try {
            body = Json.parse(response.body());
        } catch (IllegalArgumentException notJson) {
            body = Json.NONE;
        }
        if (STATUSES.contains(body.get("status").text()) || body.has("nodes")) return new Answer(body, response.headers());
        return new Answer("unknown", "disconnected", "HTTP " + response.statusCode() + " came with no answer of Lockstep's");
    }

    String header(String name) {
        return headers.firstValue(name).orElse("");
    }

    boolean is(String wanted) {
        return status.equals(wanted);
    }

    boolean isExpired() {
        return reason.code().equals("expired");
    }

    Position position() {
        return new Position(body.get("position").get("epoch").number(), body.get("position").get("index").number());
    }

    Committed orThrow(Data id) {
        var age = Duration.ofMillis(body.get("age_ms").number());
        return switch (status) {
            case "committed" -> new Committed(position(), Data.parse(body.get("result")), body.get("rows").list(Row::parse), age);
            case "aborted" -> throw new LockstepException.Aborted(reason, id, position());
            case "refused" -> throw new LockstepException.Refused(reason, id);
            case "saved" -> throw new LockstepException.Saved(id);
            default -> throw new LockstepException.Unknown(reason, id);
        };
    }
}
