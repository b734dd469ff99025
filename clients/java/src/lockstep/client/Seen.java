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

    synchronized void hearFirstMark(String heard) {
        if (mark.isEmpty()) mark = heard;
    }

    /** False if the mark is of another branch, which may lack what the client has seen since the call presented its own. */
    synchronized boolean hearMark(String heard, String presented) {
        if (branchOf(heard).isEmpty()) return true;
        boolean continues = mark.equals(presented) || branchOf(mark).equals(branchOf(heard));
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
