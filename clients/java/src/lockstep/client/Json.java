package lockstep.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * As much JSON as the API needs, since the JDK has none. A value is a map, a list, a string, a long, a boolean or null.
 * The API leaves out what is absent or empty, so each accessor has a default.
 */
record Json(Object value) {
    static final Json NONE = new Json(null);

    /** @throws IllegalArgumentException if it is not JSON */
    static Json parse(String text) {
        try {
            return new Json(new Reader(text).value(0));
        } catch (IndexOutOfBoundsException cutShort) {
            throw new IllegalArgumentException("the JSON is cut short", cutShort);
        }
    }

    Json get(String name) {
        return value instanceof Map<?, ?> map ? new Json(map.get(name)) : NONE;
    }

    boolean has(String name) {
        return get(name).value != null;
    }

    String text() {
        return value instanceof String text ? text : "";
    }

    long number() {
        return value instanceof Long number ? number : 0;
    }

    boolean flag() {
        return Boolean.TRUE.equals(value);
    }

    <T> List<T> list(Function<Json, T> parse) {
        return value instanceof List<?> list ? list.stream().map(Json::new).map(parse).toList() : List.of();
    }

    /** It also writes {@link Data} and {@link Page}. */
    @Override
    public String toString() {
        return write(new StringBuilder(256), value).toString();
    }

    private static StringBuilder write(StringBuilder out, Object value) {
        if (value instanceof Data data) return write(out, data.toJson());
        if (value instanceof Page page) return write(out, page.toJson());
        if (value instanceof String text) {
            out.append('"');
            for (char it : text.toCharArray()) {
                if (it < ' ' || it == '"' || it == '\\') out.append("\\u%04x".formatted((int) it));
                else out.append(it);
            }
            return out.append('"');
        }
        var separator = "";
        if (value instanceof Map<?, ?> map) {
            out.append('{');
            for (var field : map.entrySet()) {
                write(write(out.append(separator), field.getKey()).append(':'), field.getValue());
                separator = ",";
            }
            return out.append('}');
        }
        if (!(value instanceof List<?> list)) return out.append(value);
        out.append('[');
        for (var item : list) {
            write(out.append(separator), item);
            separator = ",";
        }
        return out.append(']');
    }

    private static final class Reader {
        private static final int MAX_DEPTH = 32;
        private final String text;
        private int at;

        Reader(String text) {
            this.text = text;
        }

        Object value(int depth) {
            if (depth > MAX_DEPTH) throw new IllegalArgumentException("the JSON is too deep");
            if (takes('"')) return string();
            if (takes('[')) {
                var list = new ArrayList<>();
                while (continues(list.isEmpty(), ']')) list.add(value(depth + 1));
                return list;
            }
            if (takes('{')) {
                var map = new LinkedHashMap<String, Object>();
                while (continues(map.isEmpty(), '}')) {
                    expect('"');
                    var name = string();
                    expect(':');
                    map.put(name, value(depth + 1));
                }
                return map;
            }
            int start = at;
            while (at < text.length() && ",]} \t\r\n".indexOf(text.charAt(at)) < 0) at++;
            var word = text.substring(start, at);
            return switch (word) {
                case "null" -> null;
                case "true", "false" -> Boolean.valueOf(word);
                default -> Long.valueOf(word);
            };
        }

        private boolean continues(boolean isFirst, char end) {
            if (takes(end)) return false;
            if (!isFirst) expect(',');
            return true;
        }

        private boolean takes(char wanted) {
            while (text.charAt(at) <= ' ') at++;
            boolean found = text.charAt(at) == wanted;
            if (found) at++;
            return found;
        }

        private void expect(char wanted) {
            if (!takes(wanted)) throw new IllegalArgumentException("the JSON lacks a " + wanted + " at " + at);
        }

        private String string() {
            var out = new StringBuilder();
            for (char next; (next = text.charAt(at++)) != '"'; ) {
                if (next != '\\') {
                    out.append(next);
                } else if ((next = text.charAt(at++)) == 'u') {
                    out.append((char) Integer.parseInt(text, at, at += 4, 16));
                } else {
                    out.append("\"\\/\b\f\n\r\t".charAt("\"\\/bfnrt".indexOf(next)));
                }
            }
            return out.toString();
        }
    }
}
