package lockstep.client;

/** What a client's answers have told it: the history mark, the greatest epoch and the log's time. */
final class Seen {
    /** A reading of both clocks. The monotonic one stands still while a machine is suspended. */
    record Moment(long monotonicMs, long wallMs) {
        static Moment now() {
            return new Moment(nowMs(), System.currentTimeMillis());
        }

        long ageMs() {
            return Math.max(nowMs() - monotonicMs, System.currentTimeMillis() - wallMs);
        }
    }

    /** A mark begins with its epoch. The rest names its branch. */
    private static final int EPOCH_DIGITS = 16;
    private String mark = "";
    /** The branch on which the last link began. It is empty if a proxy does the checking, or the node has named none. */
    private String linkedBranch = "";
    private long epoch;
    private long timeMs;
    private Moment timeAsked = Moment.now();

    static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }

    synchronized String mark() {
        return mark;
    }

    synchronized long epoch() {
        return epoch;
    }

    static String branchOf(String mark) {
        return mark.substring(Math.min(EPOCH_DIGITS, mark.length()));
    }

    synchronized void hearLink(String heard, boolean isProxy) {
        if (mark.isEmpty()) mark = heard;
        linkedBranch = isProxy ? "" : branchOf(heard);
    }

    /**
     * False if the mark is of another branch, and what came with it must be dropped. That branch may lack what the client has
     * seen since the call presented its own. Or no probe has checked it, and a copy of the cluster may have taken the address.
     */
    synchronized boolean hearMark(String heard, String presented) {
        if (branchOf(heard).isEmpty()) return true;
        boolean isChecked = linkedBranch.isEmpty() || linkedBranch.equals(branchOf(heard)) || heard.compareTo(mark) < 0;
        boolean continues = (mark.equals(presented) && isChecked) || branchOf(mark).equals(branchOf(heard));
        if (continues && heard.compareTo(mark) > 0) mark = heard;
        return continues;
    }

    synchronized void hearEpoch(long heard) {
        epoch = Math.max(epoch, heard);
    }

    /** A time is as old as the question that brought it, since an answer can lie unread. */
    synchronized void hearTime(long heardMs, Moment asked) {
        if (heardMs == 0 || asked.monotonicMs() < timeAsked.monotonicMs()) return;
        timeMs = heardMs;
        timeAsked = asked;
    }

    /** 0 if the newest time is older. */
    synchronized long timeWithin(long maxAgeMs) {
        return timeAsked.ageMs() < maxAgeMs ? timeMs : 0;
    }
}
