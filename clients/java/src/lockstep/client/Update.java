package lockstep.client;

import java.util.List;
import java.util.Map;

/** Applies its mutations in order if all its checks hold, and otherwise aborts. */
public final class Update extends Operation {
    private final List<Map<String, Object>> checks;
    private final List<Map<String, Object>> mutations;

    public Update() {
        this(List.of(), List.of());
    }

    private Update(List<Map<String, Object>> checks, List<Map<String, Object>> mutations) {
        this.checks = checks;
        this.mutations = mutations;
    }

    public Update exists(Data key) { return check(key, "exists", true); }
    public Update exists(String key) { return exists(Data.of(key)); }
    public Update absent(Data key) { return check(key, "exists", false); }
    public Update absent(String key) { return absent(Data.of(key)); }
    public Update isEqual(Data key, Data value) { return check(key, "equals", value); }
    public Update isEqual(String key, String value) { return isEqual(Data.of(key), Data.of(value)); }
    public Update atLeast(Data key, long number) { return check(key, "at_least", number); }
    public Update atLeast(String key, long number) { return atLeast(Data.of(key), number); }
    public Update atMost(Data key, long number) { return check(key, "at_most", number); }
    public Update atMost(String key, long number) { return atMost(Data.of(key), number); }
    public Update put(Data key, Data value) { return mutate(key, "put", value); }
    public Update put(String key, String value) { return put(Data.of(key), Data.of(value)); }
    public Update delete(Data key) { return mutate(key, "delete", true); }
    public Update delete(String key) { return delete(Data.of(key)); }
    public Update add(Data key, long number) { return mutate(key, "add", number); }
    public Update add(String key, long number) { return add(Data.of(key), number); }

    /** Adds without reading the key, so it never aborts, and waits for no other deposit. */
    public Update deposit(Data key, long number) { return mutate(key, "deposit", number); }
    public Update deposit(String key, long number) { return deposit(Data.of(key), number); }

    /** Deletes the first rows of a prefix. The result is the number deleted. */
    public Update deleteFirst(Data prefix, int rows) { return mutate(prefix, "delete_first", rows); }
    public Update deleteFirst(String prefix, int rows) { return deleteFirst(Data.of(prefix), rows); }

    private Update check(Data key, String name, Object value) {
        return new Update(joined(checks, List.of(Map.of("key", key, name, value))), mutations);
    }

    private Update mutate(Data key, String name, Object value) {
        return new Update(checks, joined(mutations, List.of(Map.of("key", key, name, value))));
    }

    @Override
    String path() {
        return "/v1/update";
    }

    @Override
    Data idKey() {
        return mutations.isEmpty() ? null : (Data) (checks.isEmpty() ? mutations : checks).get(0).get("key");
    }

    @Override
    void addFields(Map<String, Object> json, long seenEpoch) {
        json.putAll(Map.of("checks", checks, "mutations", mutations));
    }
}
