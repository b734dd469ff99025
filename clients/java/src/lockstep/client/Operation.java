package lockstep.client;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One transaction. None can be changed: each method returns a longer one. */
public abstract sealed class Operation permits Read, Update, Call {
    Operation() {}

    abstract String path();

    /** The key beside which its id is placed, or null if it cannot write and so needs no id. */
    abstract Data idKey();

    abstract void addFields(Map<String, Object> json, long seenEpoch);

    static <T> List<T> joined(List<T> head, List<T> tail) {
        return Stream.concat(head.stream(), tail.stream()).toList();
    }
}
