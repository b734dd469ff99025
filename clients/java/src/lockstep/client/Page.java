package lockstep.client;

import java.util.Map;

/** One page of the rows under a prefix. */
public record Page(Data prefix, int limit, Data after, boolean reverse, boolean write) {
    public Page(String prefix, int limit) {
        this(Data.of(prefix), limit, Data.EMPTY, false, false);
    }

    /** Begins just past this key. Give the last key of a page to get the next. */
    public Page after(Data key) {
        return new Page(prefix, limit, key, reverse, write);
    }

    /** Goes from the greatest key down. */
    public Page reversed() {
        return new Page(prefix, limit, after, true, write);
    }

    /** Lets a procedure change and delete the page's rows. */
    public Page written() {
        return new Page(prefix, limit, after, reverse, true);
    }

    Object toJson() {
        return Map.of("prefix", prefix, "limit", limit, "after", after, "reverse", reverse, "write", write);
    }
}
