package lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Runs the shared cases through the Java client. clients/README.md describes its lines. It is in the package only for {@link Json}. */
final class Conform {
    private record View(Watch watch, TreeMap<String, String> rows) {}

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Map<String, View> views = new HashMap<>();
    private final LockstepClient client;

    private Conform(String endpoints) {
        client = LockstepClient.connect(endpoints);
    }

    public static void main(String[] args) throws Exception {
        var out = new PrintStream(System.out, true, UTF_8);
        Conform conform;
        try {
            conform = new Conform(args[0]);
        } catch (LockstepException | IllegalArgumentException error) {
            out.println(new Json(Map.of("error", error.getMessage())));
            return;
        }
        out.println("{}");
        try (var in = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
            for (String line; (line = in.readLine()) != null; ) {
                out.println(new Json(conform.together(Json.parse(line).list(it -> () -> describe(() -> conform.run(it))))));
            }
        } finally {
            conform.threads.shutdown();
        }
    }

    private <T> List<T> together(List<Callable<T>> tasks) throws Exception {
        var results = new ArrayList<T>();
        for (var task : threads.invokeAll(tasks)) results.add(task.get());
        return results;
    }

    private static Map<String, Object> committed(String name, Object value) {
        var answer = new HashMap<>(Collections.singletonMap(name, value));
        answer.put("status", "committed");
        return answer;
    }

    private Object run(Json fields) throws Exception {
        var id = fields.get("id").text().isEmpty() ? null : Data.parse(fields.get("id"));
        var options = new RequestOptions(id, Duration.ofMillis(fields.get("timeout_ms").number()));
        var key = Data.parse(fields.get("key"));
        return switch (fields.get("op").text()) {
            case "deploy" -> committed("version", client.deploy(fields.get("name").text(), Files.readAllBytes(Path.of(fields.get("file").text()))));
            case "delete_prefix" -> committed("deleted", client.deletePrefix(key));
            case "new_id" -> committed("id", client.newId(key));
            case "look_up" -> committed("found", describe(() -> client.lookUp(id).map(Conform::outcome).orElse(null)));
            case "follow" -> follow(fields.get("prefix").text(), fields.get("until").value());
            case "load" -> load((int) fields.get("callers").number(), options.timeout());
            default -> fields.get("saved_only").flag()
                ? client.saveAsync(operation(fields), options).thenApply(done -> Map.of("status", "saved")).join()
                : outcome(client.execute(operation(fields), options));
        };
    }

    private Object follow(String prefix, Object wanted) throws InterruptedException {
        var view = views.computeIfAbsent(prefix, it -> new View(client.watch(it), new TreeMap<>()));
        for (var before = new ArrayList<>(); ; ) {
            var update = view.watch().next();
            if (update.fresh()) view.rows().clear();
            update.deleted().forEach(key -> view.rows().remove(key.toString()));
            update.rows().forEach(row -> view.rows().put(row.key().toString(), row.value().toString()));
            var rows = view.rows().entrySet().stream().map(it -> List.of(it.getKey(), it.getValue())).toList();
            if (!update.stale() && rows.equals(wanted)) return committed("before", before);
            before.add(update.stale() ? "stale" : rows);
        }
    }

    private Object load(int callers, Duration span) throws Exception {
        long end = System.nanoTime() + span.toNanos();
        var waits = together(IntStream.range(0, callers).<Callable<List<Long>>>mapToObj(caller -> () -> {
            var own = new ArrayList<Long>();
            for (long sent; (sent = System.nanoTime()) < end; own.add((System.nanoTime() - sent) / 1000)) {
                client.execute(new Call("marketplace.transfer", "a" + caller, "b" + caller).arg(1).writes("{a" + caller + "}/coins", "{b" + caller + "}/coins"));
            }
            return own;
        }).toList());
        return committed("waits_us", waits.stream().flatMap(List::stream).toList());
    }

    private static Operation operation(Json fields) {
        var ranges = fields.get("ranges").list(it -> new Page(Data.parse(it.get("prefix")), (int) it.get("limit").number(),
            Data.parse(it.get("after")), it.get("reverse").flag(), it.get("write").flag())).toArray(Page[]::new);
        switch (fields.get("op").text()) {
            case "read":
                var read = new Read().keys(texts(fields, "keys")).prefixes(texts(fields, "prefixes")).ranges(ranges);
                return fields.has("max_age_ms") ? read.maxAge(Duration.ofMillis(fields.get("max_age_ms").number())) : read;
            case "update":
                var update = new Update();
                for (var name : List.of("checks", "mutations")) {
                    for (var step : fields.get(name).list(it -> it.list(part -> part))) update = extend(update, step);
                }
                return update;
            default:
                var call = new Call(fields.get("procedure").text(), texts(fields, "args")).ranges(ranges)
                    .reads(texts(fields, "reads")).writes(texts(fields, "writes")).deposits(texts(fields, "deposits"))
                    .readPrefixes(texts(fields, "read_prefixes")).writePrefixes(texts(fields, "write_prefixes"));
                return fields.get("discover").flag() ? call.discover() : call;
        }
    }

    private static String[] texts(Json fields, String name) {
        return fields.get(name).list(Json::text).toArray(String[]::new);
    }

    private static Update extend(Update update, List<Json> step) {
        var key = step.get(1).text();
        var last = step.get(step.size() - 1);
        return switch (step.get(0).text()) {
            case "exists" -> update.exists(key);
            case "absent" -> update.absent(key);
            case "equals" -> update.isEqual(key, last.text());
            case "at_least" -> update.atLeast(key, last.number());
            case "at_most" -> update.atMost(key, last.number());
            case "put" -> update.put(key, last.text());
            case "delete" -> update.delete(key);
            case "delete_first" -> update.deleteFirst(key, (int) last.number());
            case "deposit" -> update.deposit(key, last.number());
            default -> update.add(key, last.number());
        };
    }

    private static Object outcome(Committed done) {
        var rows = done.rows().stream().map(it -> List.of(it.key(), it.value())).toList();
        return Map.of("status", "committed", "position", place(done.position()), "result", done.result(), "rows", rows, "age_ms", done.age().toMillis());
    }

    private static List<Long> place(Position at) {
        return List.of(at.epoch(), at.index());
    }

    private static Object describe(Callable<Object> request) throws Exception {
        try {
            return request.call();
        } catch (LockstepException | CompletionException thrown) {
            var error = (LockstepException) (thrown instanceof CompletionException ? thrown.getCause() : thrown);
            var answer = committed("position", error instanceof LockstepException.Aborted abort ? place(abort.position()) : null);
            answer.putAll(Map.of("status", error.getClass().getSimpleName().toLowerCase(Locale.ROOT), "id", error.id(),
                "code", error.reason().code(), "message", error.reason().message(), "retryable", error.reason().retryable()));
            return answer;
        }
    }
}
