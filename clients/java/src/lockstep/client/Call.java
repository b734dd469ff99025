package lockstep.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs {@code MODULE.PROCEDURE}. If it declares no keys, the cluster finds them. */
public final class Call extends Operation {
    /** A call, and how to read its result. */
    public record Typed<T>(Call call, Function<Data, T> parse) {}

    private final String procedure;
    /** The arguments and the declared keys, by their fields' names. */
    private final Map<String, List<Data>> lists;
    private final List<Page> ranges;
    private final boolean discover;

    public Call(String procedure, String... args) {
        this(procedure, Map.of("args", List.of(Data.all(args))), List.of(), false);
    }

    private Call(String procedure, Map<String, List<Data>> lists, List<Page> ranges, boolean discover) {
        this.procedure = procedure;
        this.lists = lists;
        this.ranges = ranges;
        this.discover = discover;
    }

    public Call arg(Data arg) { return with("args", arg); }
    public Call arg(String arg) { return arg(Data.of(arg)); }
    public Call arg(char arg) { return arg(Data.of(arg)); }
    public Call arg(long arg) { return arg(Data.of(arg)); }
    public Call reads(Data... keys) { return with("reads", keys); }
    public Call reads(String... keys) { return reads(Data.all(keys)); }
    public Call writes(Data... keys) { return with("writes", keys); }
    public Call writes(String... keys) { return writes(Data.all(keys)); }
    public Call readPrefixes(Data... prefixes) { return with("read_prefixes", prefixes); }
    public Call readPrefixes(String... prefixes) { return readPrefixes(Data.all(prefixes)); }
    public Call writePrefixes(Data... prefixes) { return with("write_prefixes", prefixes); }
    public Call writePrefixes(String... prefixes) { return writePrefixes(Data.all(prefixes)); }
    public Call deposits(Data... keys) { return with("deposits", keys); }
    public Call deposits(String... keys) { return deposits(Data.all(keys)); }
    public Call ranges(Page... more) { return new Call(procedure, lists, joined(ranges, List.of(more)), discover); }

    /** Lets the cluster add to the declared keys. */
    public Call discover() { return new Call(procedure, lists, ranges, true); }

    /** The same call, for which {@code execute} gives the parsed result. */
    public <T> Typed<T> returning(Function<Data, T> parse) { return new Typed<>(this, parse); }

    private Call with(String name, Data... more) {
        var longer = new HashMap<>(lists);
        longer.put(name, Data.joined(lists.getOrDefault(name, List.of()), more));
        return new Call(procedure, longer, ranges, discover);
    }

    private List<Data> keys(String... names) {
        return Stream.of(names).flatMap(it -> lists.getOrDefault(it, List.of()).stream()).toList();
    }

    @Override
    String path() {
        return "/v1/call";
    }

    @Override
    Data idKey() {
        var written = keys("writes", "write_prefixes");
        if (!written.isEmpty()) return written.get(0);
        var others = joined(joined(keys("reads", "read_prefixes"), ranges.stream().map(Page::prefix).toList()), keys("deposits"));
        if (others.isEmpty()) return Data.EMPTY;
        return discover || !keys("deposits").isEmpty() || ranges.stream().anyMatch(Page::write) ? others.get(0) : null;
    }

    @Override
    void addFields(Map<String, Object> json, long seenEpoch) {
        json.putAll(lists);
        json.putAll(Map.of("procedure", procedure, "ranges", ranges, "discover", discover));
    }
}
