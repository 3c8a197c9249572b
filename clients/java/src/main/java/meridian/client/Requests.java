package meridian.client;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Makes a request of each kind. With a null id, it gets the session's next. */
record Requests(Session session, RequestId id, Duration timeout) {
  Request<Long> write(Update update) {
    Call<Long> call =
        plainWrites("write", List.of(update), Ack.GLOBAL, answer -> answer.integer("position"));
    return new Request<>(session, call, id, timeout, () -> call.reply);
  }

  Request<Void> writeRegional(Update update) {
    Call<Void> call = plainWrites("write", List.of(update), Ack.REGIONAL, answer -> null);
    return new Request<>(session, call, id, timeout, () -> null);
  }

  Request<List<WriteResult>> writeMany(List<Update> updates, Ack ack) {
    Call<Void> call = plainWrites("writes", updates, ack, answer -> null);
    call.isAnswered = updates.isEmpty();
    return new Request<>(
        session, call, id, timeout, () -> call.parts.stream().map(part -> part.result).toList());
  }

  Request<Long> writeIf(List<Condition> conditions, List<Update> updates) {
    Call<Verdict> call = Verdict.callFor(Map.of(), conditions, updates, new Anchor());
    return new Request<>(session, call, id, timeout, () -> call.reply.positionOfCommit(0));
  }

  private static <R> Call<R> plainWrites(
      String path, List<Update> updates, Ack ack, Function<JsonObject, R> decoder) {
    var call =
        new Call<>(path, Map.of("ack", ack.name().toLowerCase(Locale.ROOT)), decoder, new Anchor());
    updates.forEach(update -> call.parts.add(new Part(update.toPlainWrite(), update.key)));
    return call;
  }
}
