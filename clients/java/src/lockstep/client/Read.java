package lockstep.client;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Reads keys, prefixes and pages at one point in the order. */
public final class Read extends Operation {
    private static final long MAX_AGE_MS = 0xffff_ffffL;
    private final List<Data> keys;
    private final List<Data> prefixes;
    private final List<Page> ranges;
    private final Duration maxAge;

    public Read() {
        this(List.of(), List.of(), List.of(), null);
    }

    private Read(List<Data> keys, List<Data> prefixes, List<Page> ranges, Duration maxAge) {
        this.keys = keys;
        this.prefixes = prefixes;
        this.ranges = ranges;
        this.maxAge = maxAge;
    }

    public Read keys(Data... more) { return new Read(Data.joined(keys, more), prefixes, ranges, maxAge); }
    public Read keys(String... more) { return keys(Data.all(more)); }
    public Read prefixes(Data... more) { return new Read(keys, Data.joined(prefixes, more), ranges, maxAge); }
    public Read prefixes(String... more) { return prefixes(Data.all(more)); }
    public Read ranges(Page... more) { return new Read(keys, prefixes, joined(ranges, List.of(more)), maxAge); }

    /** Lets the rows be this old, but never older than what this client has seen. */
    public Read maxAge(Duration age) { return new Read(keys, prefixes, ranges, age); }

    @Override
    String path() {
        return "/v1/read";
    }

    @Override
    Data idKey() {
        return null;
    }

    @Override
    void addFields(Map<String, Object> json, long seenEpoch) {
        json.putAll(Map.of("keys", keys, "prefixes", prefixes, "ranges", ranges));
        if (maxAge != null) json.putAll(Map.of("max_age_ms", Math.min(maxAge.toMillis(), MAX_AGE_MS), "min_epoch", seenEpoch));
    }
}
