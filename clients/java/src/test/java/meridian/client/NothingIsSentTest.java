package meridian.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that would store something other than what the caller meant never leave the client. */
class NothingIsSentTest {
  private static final Update UPDATE = Update.of("pallet/1").set("boxes", 1);

  private FakeGateway gateway;
  private Meridian db;

  @BeforeEach
  void start() throws IOException {
    gateway = new FakeGateway((path, body) -> FakeGateway.WRITTEN);
    db = gateway.client();
  }

  @AfterEach
  void checkThatNothingWasSent() throws IOException {
    db.close();
    gateway.close();
    assertEquals(List.of(), gateway.paths);
  }

  @Test
  void valuesThatCannotBeStoredExactlyAreRefused() {
    for (Object value :
        Arrays.asList(
            Double.NaN,
            Float.NEGATIVE_INFINITY,
            null,
            BigDecimal.ONE,
            List.of(1),
            "\ud83d",
            "\ude00a",
            "\ud83d\ud83d\ude00")) {
      assertThrows(InvalidRequestException.class, () -> UPDATE.set("a", value));
    }
  }

  @Test
  void keysAndNamesThatAreNotUnicodeAreRefused() {
    assertThrows(InvalidRequestException.class, () -> db.write(Update.of("\ud83d").set("a", 1)));
    assertThrows(InvalidRequestException.class, () -> db.write(UPDATE.set("\ud83d", 1)));
    assertThrows(InvalidRequestException.class, () -> db.get("\ud83d"));
    assertThrows(InvalidRequestException.class, () -> Filter.prefix("\ud83d"));
  }

  @Test
  void aPlainWriteCannotAddOrRemoveAnEntity() {
    assertThrows(InvalidRequestException.class, () -> db.write(UPDATE.add("boxes", 1)));
    assertThrows(InvalidRequestException.class, () -> db.write(Update.remove("pallet/1")));
  }

  @Test
  void anIdThatNoGatewayWouldTakeIsRefusedBeforeItCanBeSaved() {
    RequestId id = db.newId("scanner-9", 42);
    assertThrows(InvalidRequestException.class, () -> db.newId("", 42));
    assertThrows(InvalidRequestException.class, () -> id.withSettledBelow(43));
    assertThrows(InvalidRequestException.class, () -> id.withSettledBelow(42).withSequence(41));
  }

  @Test
  void aFunctionThatLeavesItsWorkForLaterDoesNotCommit() {
    var future = new CompletableFuture<>();
    Supplier<Integer> lambda = () -> 1;
    Iterator<Integer> lazy = Stream.of(1).iterator();
    for (Object later : List.of(future, List.of(future), Stream.of(1), lazy, lambda)) {
      assertThrows(
          InvalidRequestException.class,
          () ->
              db.transact(
                  tx -> {
                    tx.write(UPDATE);
                    return later;
                  }));
    }
    Transaction escaped = db.transact(tx -> tx).value();
    assertThrows(IllegalStateException.class, () -> escaped.write(UPDATE));
  }

  @Test
  void aFunctionThatCatchesAFailedWriteDoesNotCommitItsOthers() {
    assertThrows(
        DeclinedException.class,
        () ->
            db.transact(
                tx -> {
                  tx.write(UPDATE);
                  return assertThrows(
                      DeclinedException.class,
                      () -> tx.write(Update.ofKeyIn("pallet/1", "boxes").set("a", 1)));
                }));
  }

  @Test
  void aFunctionThatCatchesAWrongArgumentDoesNotCommit() {
    List<Consumer<Transaction>> calls =
        List.of(
            tx -> tx.require(null),
            tx -> tx.write(UPDATE, null),
            tx -> tx.get(null),
            tx -> tx.get("pallet/1", null),
            tx -> tx.read(null),
            tx -> tx.read(List.of("\ud83d")),
            tx -> tx.search(null, 1),
            tx -> tx.search("boxes", List.of(1)));
    for (Consumer<Transaction> call : calls) {
      var caught = new ArrayList<RuntimeException>();
      TransactionFunction<Boolean, RuntimeException> function =
          tx -> {
            tx.write(UPDATE);
            return caught.add(assertThrows(RuntimeException.class, () -> call.accept(tx)));
          };
      var thrown = assertThrows(RuntimeException.class, () -> db.transact(function));
      assertEquals(caught, List.of(thrown));
    }
  }

  @Test
  void aCheckedExceptionComesOutAsItIs() {
    var thrown = new IOException();
    assertEquals(
        thrown,
        assertThrows(
            IOException.class,
            () ->
                db.transact(
                    tx -> {
                      tx.write(UPDATE);
                      throw thrown;
                    })));
  }

  @Test
  void aFunctionCannotSearchOrScanPastItsTransaction() {
    assertThrows(
        InvalidRequestException.class,
        () -> db.transact(tx -> db.scan("pallet/").stream().count()));
    assertThrows(
        InvalidRequestException.class,
        () -> db.transact(tx -> db.count(At.recent(), Query.where().equalTo("a", 1))));
  }

  @Test
  void anIdOfAnotherHolderIsNotSent() {
    RequestId id =
        RequestId.parse(
            "{\"client\":\"c\",\"sequence\":4,\"settled_below\":0,\"stamp\":\"s\",\"region\":0,\"holder\":\"depot\"}");
    assertEquals(id, RequestId.parse(id.toString()));
    var unknown = assertThrows(UnknownOutcomeException.class, db.prepareWrite(UPDATE, id)::send);
    assertInstanceOf(ForbiddenException.class, unknown.obstacle());
    assertThrows(InvalidRequestException.class, () -> RequestId.parse("{\"client\":\"c\"}"));
  }
}
