package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredAs;
import io.cellfleet.api.StoredValue;
import io.cellfleet.executor.codec.NewerStateException;
import java.time.LocalTime;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Sealed interfaces, recursive records, sets and scalars across application versions. */
@SuppressWarnings("SameNameButDifferent") // Several versions of the same classes.
class DomainTypeUpgradeTest {
  record Text(String text) {}

  @Cell("document")
  record OldDocument(CellContext context) {
    record Revision(String text, Optional<Revision> previous) {}

    @Command
    public void addRevision(Text text) {
      var head = context.openValue("head", Revision.class, new Revision("", Optional.empty()));
      head.set(new Revision(text.text(), Optional.of(head.get())));
    }
  }

  @Cell("document")
  record NewDocument(CellContext context) {
    record Revision(String text, Optional<Revision> previous, String author) {}

    @Command
    public void addRevision(Text text) {
      var first = new Revision(text.text(), Optional.empty(), "alice");
      context.openValue("head", Revision.class, first).set(first);
    }
  }

  @Cell("thread")
  record Discussion(CellContext context) {
    record Comment(@ElementKey String text, String author, List<Comment> replies) {}

    record Reply(@ElementKey String text) {}

    record Outline(String text, String author, List<Reply> replies) {}

    @Command
    public Comment replaceFirstReply(Text text) {
      var replies = List.of(new Comment("a", "bob", List.of()), new Comment("b", "eve", List.of()));
      var root = new Comment("root", "alice", replies);
      StoredValue<Comment> comments = context.openValue("root", Comment.class, root);
      comments.set(root);
      var outline = context.openValue("root", Outline.class, new Outline("", "", List.of()));
      Reply second = outline.get().replies().getLast();
      outline.set(new Outline("root", "alice", List.of(new Reply(text.text()), second)));
      return comments.get();
    }
  }

  @Test
  void nestedMemberOfAnotherRecursiveClassIsNotNewer() {
    TestCell<Discussion> thread = new TestFleet(Discussion.class).getCell(Discussion.class, "a");

    assertThat(thread.callMethod(Discussion::replaceFirstReply, new Text("c")).replies())
        .map(reply -> reply.text() + ":" + reply.author())
        .containsExactly("c:", "b:eve");
  }

  /** The new revision would get the author of the one that it wraps. */
  @Test
  void refusesNewRecordThatWrapsItsPredecessor() {
    var documents = new TestFleet(OldDocument.class);
    documents.deployVersion(NewDocument.class);
    documents.getCell(NewDocument.class, "a").callMethod(NewDocument::addRevision, new Text("1"));
    documents.deployVersion(OldDocument.class);
    TestCell<OldDocument> document = documents.getCell(OldDocument.class, "a");

    assertThatThrownBy(() -> document.callMethod(OldDocument::addRevision, new Text("2")))
        .isInstanceOf(NewerStateException.class)
        .hasMessageContaining("document.head.author");
  }

  @Cell("order")
  record OldOrder(CellContext context) {
    sealed interface Status {}

    record Open(String customer) implements Status {}

    record Paid(String customer) implements Status {}

    record Holder(Status status) {}

    @Command
    public void setStatus(Holder holder) {
      openStatus().set(holder.status());
    }

    @Command
    public void renameCustomer(Text name) {
      openStatus().set(getStatus() instanceof Open ? new Open(name.text()) : new Paid(name.text()));
    }

    @Command
    public void payOrder() {
      openStatus().set(new Paid(((Open) getStatus()).customer()));
    }

    @Command
    public void sendStatus(Holder holder) {}

    @Query
    public Status getStatus() {
      return openStatus().get();
    }

    private StoredValue<Status> openStatus() {
      return context.openValue("status", Status.class, new Open(""));
    }
  }

  @Cell("order")
  record NewOrder(CellContext context) {
    sealed interface Status {}

    record Open(String customer, Optional<String> phone) implements Status {}

    @StoredAs("Paid")
    record Settled(String customer) implements Status {}

    record Shipped(LocalTime time) implements Status {}

    record Holder(Status status) {}

    @Command
    public void setStatus(Holder holder) {
      openStatus().set(holder.status());
    }

    @Command
    public void renameCustomer(Text name) {}

    @Command
    public void payOrder() {}

    @Command
    public void sendStatus(Holder holder) {
      context.sendMessage(context.getCellId(), NewOrder::setStatus, holder);
    }

    @Query
    public Status getStatus() {
      return openStatus().get();
    }

    private StoredValue<Status> openStatus() {
      return context.openValue("status", Status.class, new Settled(""));
    }
  }

  @Cell("order")
  record RenamedOrder(CellContext context) {
    sealed interface Status {}

    record Open(String customer) implements Status {}

    record Settled(String customer) implements Status {}

    @Query
    public Status getStatus() {
      return context.openValue("status", Status.class, new Open("")).get();
    }
  }

  @Cell("forum")
  record OldForum(CellContext context) {
    record Tag(String name) {}

    record Post(@ElementKey long id, String text, List<Post> replies, Set<Tag> tags) {}

    @Command
    public void editFirstReply(Text text) {
      Post root = openThread().get();
      Post reply = root.replies().getFirst();
      var edited = new Post(reply.id(), text.text(), reply.replies(), reply.tags());
      openThread().set(new Post(root.id(), root.text(), List.of(edited), root.tags()));
    }

    @Command
    public void addTag(Tag tag) {
      Post root = openThread().get();
      openThread()
          .set(
              new Post(
                  root.id(), root.text(), root.replies(), Sets.union(root.tags(), Set.of(tag))));
    }

    private StoredValue<Post> openThread() {
      return context.openValue("thread", Post.class, new Post(0, "", List.of(), Set.of()));
    }
  }

  @Cell("forum")
  record NewForum(CellContext context) {
    record Tag(String name, String color) {}

    record Post(
        @ElementKey long id, String text, List<Post> replies, Set<Tag> tags, String author) {}

    @Command
    public void setThread(Post root) {
      openThread().set(root);
    }

    @Command
    public void editFirstReply(Text text) {}

    @Command
    public void addTag(Tag tag) {}

    @Query
    public Post getThread() {
      return openThread().get();
    }

    private StoredValue<Post> openThread() {
      return context.openValue("thread", Post.class, new Post(0, "", List.of(), Set.of(), ""));
    }
  }

  @Cell("forum")
  record FlatForum(CellContext context) {
    record Tag(String name) {}

    record Reply(@ElementKey long id) {}

    record Post(long id, String text, List<Reply> replies, List<String> tags, LocalTime time) {}

    @Query
    public Post getThread() {
      return context
          .openValue("thread", Post.class, new Post(0, "", List.of(), List.of(), LocalTime.NOON))
          .get();
    }
  }

  @Cell("file")
  record File(CellContext context) {
    @SuppressWarnings("ArrayRecordComponent") // The test compares the array itself.
    record Content(byte[] bytes) {}

    @Command
    public Content replaceContent(Content content) {
      StoredValue<byte[]> stored = context.openValue("content", byte[].class, new byte[0]);
      var previous = new Content(stored.get());
      stored.set(content.bytes());
      return previous;
    }
  }

  @Cell("file")
  record TextFile(CellContext context) {
    @Query
    public Text getContent() {
      return new Text(context.openValue("content", String.class, "").get());
    }
  }

  private static final NewOrder.Open ALICE = new NewOrder.Open("alice", Optional.of("555"));
  private static final NewOrder.Shipped SHIPPED = new NewOrder.Shipped(LocalTime.NOON);

  private final TestFleet orders = new TestFleet(OldOrder.class);
  private final TestFleet forums = new TestFleet(OldForum.class);

  @Test
  void refusesVersionThatRenamesOrRemovesAnAlternative() {
    assertThatThrownBy(() -> orders.deployVersion(RenamedOrder.class))
        .hasMessageContainingAll("order.status.Paid was removed", "@StoredAs(\"Paid\")");
  }

  @Test
  void storedAsRenamesAnAlternative() {
    deployCell(orders, OldOrder.class)
        .callMethod(OldOrder::setStatus, new OldOrder.Holder(new OldOrder.Paid("alice")));

    assertThat(getNewStatus()).isEqualTo(new NewOrder.Settled("alice"));
  }

  @Test
  void oldVersionFailsOnNewAlternativeWithoutChangingIt() {
    setNewStatus(SHIPPED);
    TestCell<OldOrder> order = deployCell(orders, OldOrder.class);

    assertThatThrownBy(() -> order.callMethod(OldOrder::renameCustomer, new Text("bob")))
        .hasMessageContaining("@type: expected one of [Open, Paid], got the string \"Shipped\"");
    assertThat(getNewStatus()).isEqualTo(SHIPPED);
  }

  @Test
  void messageWithNewAlternativeWaitsForNewVersion() {
    deployCell(orders, NewOrder.class)
        .callMethod(NewOrder::sendStatus, new NewOrder.Holder(SHIPPED));
    orders.deployVersion(OldOrder.class);
    assertThatThrownBy(orders::deliverMessages).hasMessageContaining("Shipped");

    orders.deployVersion(NewOrder.class);
    orders.deliverMessages();

    assertThat(getNewStatus()).isEqualTo(SHIPPED);
  }

  @Test
  void oldVersionKeepsNewerFieldOfAnAlternative() {
    setNewStatus(ALICE);

    deployCell(orders, OldOrder.class).callMethod(OldOrder::renameCustomer, new Text("ann"));

    assertThat(getNewStatus()).isEqualTo(new NewOrder.Open("ann", ALICE.phone()));
  }

  @Test
  void oldVersionRefusesTransitionFromAlternativeWithNewerField() {
    setNewStatus(ALICE);
    TestCell<OldOrder> order = deployCell(orders, OldOrder.class);

    assertThatThrownBy(() -> order.callMethod(OldOrder::payOrder))
        .isInstanceOf(NewerStateException.class)
        .hasMessageContaining("order.status.Open.phone");
    assertThat(getNewStatus()).isEqualTo(ALICE);
  }

  @Test
  void oldVersionKeepsNewerFieldsAtEveryDepthAndInSets() {
    var red = new NewForum.Tag("sale", "red");
    deployCell(forums, NewForum.class)
        .callMethod(NewForum::setThread, createThread("a", Set.of(red)));

    TestCell<OldForum> forum = deployCell(forums, OldForum.class);
    forum.callMethod(OldForum::editFirstReply, new Text("b"));
    forum.callMethod(OldForum::addTag, new OldForum.Tag("news"));

    assertThat(deployCell(forums, NewForum.class).callMethod(NewForum::getThread))
        .isEqualTo(createThread("b", Set.of(red, new NewForum.Tag("news", ""))));
  }

  @Test
  void oldVersionRefusesToMergeSetElementsThatDifferInANewerField() {
    Set<NewForum.Tag> tags = Set.of(new NewForum.Tag("a", "red"), new NewForum.Tag("a", "blue"));
    deployCell(forums, NewForum.class).callMethod(NewForum::setThread, createThread("a", tags));
    TestCell<OldForum> forum = deployCell(forums, OldForum.class);

    assertThatThrownBy(() -> forum.callMethod(OldForum::editFirstReply, new Text("b")))
        .isInstanceOf(NewerStateException.class)
        .hasMessageContaining("forum.thread.tags.color");
  }

  @Test
  void refusesVersionThatChangesRecursionSetOrAddsARequiredTime() {
    assertThatThrownBy(() -> forums.deployVersion(FlatForum.class))
        .hasMessageContainingAll(
            "forum.thread.replies is stored as List<recursive(1)>, but declared as List<record>",
            "forum.thread.tags is stored as Set<record>",
            "Stored values lack forum.thread.time");
  }

  @Test
  void storesBytesAsAStateOfTheirOwn() {
    var files = new TestFleet(File.class);
    TestCell<File> file = files.getCell(File.class, "a");

    assertThat(file.callMethod(File::replaceContent, new File.Content(new byte[] {0, -1})).bytes())
        .isEmpty();
    assertThat(file.callMethod(File::replaceContent, new File.Content(new byte[0])).bytes())
        .containsExactly(0, -1);
    assertThatThrownBy(() -> files.deployVersion(TextFile.class))
        .hasMessageContaining("file.content is stored as byte[], but declared as String");
  }

  private static NewForum.Post createThread(String replyText, Set<NewForum.Tag> tags) {
    var leaf = new NewForum.Post(3, "leaf", List.of(), Set.of(), "carol");
    var reply = new NewForum.Post(2, replyText, List.of(leaf), Set.of(), "bob");
    return new NewForum.Post(1, "root", List.of(reply), tags, "alice");
  }

  private void setNewStatus(NewOrder.Status status) {
    deployCell(orders, NewOrder.class).callMethod(NewOrder::setStatus, new NewOrder.Holder(status));
  }

  private NewOrder.Status getNewStatus() {
    return deployCell(orders, NewOrder.class).callMethod(NewOrder::getStatus);
  }

  private static <C> TestCell<C> deployCell(TestFleet fleet, Class<C> cellClass) {
    fleet.deployVersion(cellClass);
    return fleet.getCell(cellClass, "a");
  }
}
