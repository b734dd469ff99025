package lockstep.client;

public record Row(Data key, Data value) {
    static Row parse(Json json) {
        return new Row(Data.parse(json.get("key")), Data.parse(json.get("value")));
    }
}
