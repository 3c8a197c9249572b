import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import meridian.v1.Data.*;
import meridian.v1.MeridianGrpc;
import meridian.v1.Service.*;
import meridian.v1.Transaction.*;

/** Gives a slot to a container, if it is free. The arguments are a gateway's host:port and a slot. */
public class Claim {
  private static final int TIMEOUT_MS = 30_000;

  public static void main(String[] arguments) {
    var channel = Grpc.newChannelBuilder(arguments[0], InsecureChannelCredentials.create()).build();
    var db = MeridianGrpc.newBlockingStub(channel).withDeadlineAfter(1, TimeUnit.MINUTES);
    var slot = arguments[1];

    var holder = Selection.newBuilder().setEntity(slot).addAttributes("holder");
    var seen = db.read(ReadRequest.newBuilder().addEntities(holder).setTimeoutMs(TIMEOUT_MS).build());
    if (seen.getEntities(0).getCellsList().stream().anyMatch(Cell::hasValue)) {
      System.out.println("taken");
    } else {
      var container = Value.newBuilder().setString("container/3");
      var claim = TransactRequest.newBuilder()
          .addReads(Read.newBuilder().setEntity(slot).addAttributes("holder").setPosition(seen.getPosition()))
          .addWrites(Intent.newBuilder().setEntity(slot).addEdits(Edit.newBuilder().setAttribute("holder").setSet(container)))
          .setId(RequestId.newBuilder().setClient(UUID.randomUUID().toString()).setSequence(1).setStamp(seen.getStamp()))
          .setBookmark(seen.getBookmark())
          .setTimeoutMs(TIMEOUT_MS)
          .build();
      // If an answer is lost, send the very same request again. It gets the first outcome.
      for (var send = 0; send < 2; send++) {
        var verdict = db.transact(claim);
        System.out.println((verdict.hasCommitted() ? "claimed at " : "lost at ") + verdict.getPosition());
      }
    }
    channel.shutdown();
  }
}
