package lockstep.client;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A sequencer or a proxy that has just described the client's cluster, and the address at which it did.
 *
 * @param node its name. A proxy has none
 * @param identity what calls name the cluster by. Calls to a proxy name none
 * @param ticket what its attempts are numbered under. Release 0.3.0 gives none
 * @param isDirect whether the address is its own, and not a balancer's or a tunnel's
 */
record Link(String address, String node, String identity, String ticket, boolean isDirect, boolean hasBoundedReads,
    Seen.Moment asked, AtomicLong attempts, AtomicBoolean hasAnswered) {
    static final String NODE = "lockstep-node";
    static final String ATTEMPT = "lockstep-attempt";

    /** With an empty name, any node of the cluster will do. */
    static Map<String, String> naming(String node, String identity) {
        var headers = new HashMap<String, String>();
        if (!identity.isEmpty()) headers.put(NODE, node + "@" + identity);
        if (!identity.isEmpty() && !node.isEmpty()) headers.put("lockstep-forward", "1");
        return headers;
    }

    /** A copy of the cluster says `history_changed` too. So that counts only from a proxy, or after a probe since that moment. */
    boolean mayBeMistaken(Reason reason, long sinceMs) {
        return reason.code().equals("history_changed") && !identity.isEmpty() && asked.monotonicMs() < sinceMs;
    }

    /** Only the giver of a ticket takes its attempts, so a balancer's other nodes pass a numbered copy on. */
    Map<String, String> headers(boolean isNumbered) {
        if (!isNumbered || ticket.isEmpty()) return naming("", identity);
        var headers = naming(node, identity);
        headers.put(ATTEMPT, ticket + HexFormat.of().toHexDigits(attempts.incrementAndGet()));
        return headers;
    }
}
