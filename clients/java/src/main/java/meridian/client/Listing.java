package meridian.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * The result of a search, a scan or a history, which is fetched a page at a time as it is iterated.
 * It is immutable and holds no connection, and each iteration starts afresh. The timeout applies to
 * each page. If an iterator throws a {@link RetryLaterException}, it can be asked again.
 */
public final class Listing<T> implements Iterable<T> {
  /** Asks for one page. */
  interface Fetcher<T> {
    Page<T> fetch(Map<String, Object> body, Anchor anchor);
  }

  private final Fetcher<T> fetcher;
  private final BinaryOperator<T> joinParts;
  private final Map<String, Object> body;
  private final At at;

  Listing(Fetcher<T> fetcher, BinaryOperator<T> joinParts, Map<String, Object> body, At at) {
    this.fetcher = fetcher;
    this.joinParts = joinParts;
    this.body = body;
    this.at = at;
  }

  /** The same listing from another snapshot. The default is {@link At#recent}. */
  public Listing<T> at(At snapshot) {
    return new Listing<>(fetcher, joinParts, body, Objects.requireNonNull(snapshot));
  }

  /** The same listing with at most this many items in a page. The default is 100. */
  public Listing<T> pageSize(int size) {
    if (size < 1) {
      throw new InvalidRequestException("a page has room for at least one item");
    }
    return with("limit", size);
  }

  /** The rest of the same listing, from an earlier page's {@link Page#next()}. */
  public Listing<T> resumeAt(String token) {
    return with("page", Objects.requireNonNull(token));
  }

  private Listing<T> with(String name, Object value) {
    var changed = new LinkedHashMap<>(body);
    changed.put(name, value);
    return new Listing<>(fetcher, joinParts, changed, at);
  }

  /** The pages, each of which is fetched when it is asked for. */
  public Iterable<Page<T>> pages() {
    return Pages::new;
  }

  /** The items of all pages. An entity that spans several pages is given once, whole. */
  @Override
  public Iterator<T> iterator() {
    return new Items();
  }

  /** The same items as {@link #iterator}. */
  public Stream<T> stream() {
    return StreamSupport.stream(
        () -> Spliterators.spliteratorUnknownSize(iterator(), Spliterator.ORDERED),
        Spliterator.ORDERED,
        false);
  }

  private final class Pages implements Iterator<Page<T>> {
    private final Map<String, Object> request = at.addTo(body);
    private final Anchor anchor = new Anchor();
    private OptionalLong total = OptionalLong.empty();
    private boolean hasNext = true;

    @Override
    public boolean hasNext() {
      return hasNext;
    }

    @Override
    public Page<T> next() {
      if (!hasNext) {
        throw new NoSuchElementException();
      }
      Page<T> page = fetcher.fetch(request, anchor);
      // Every page has the same total, so it is asked for only once.
      if (request.remove("count") != null) {
        total = page.total();
      }
      hasNext = page.next().isPresent();
      page.next().ifPresent(token -> request.put("page", token));
      return new Page<>(
          page.position(), page.items(), page.next(), page.partial(), total, page.redacted());
    }
  }

  private final class Items implements Iterator<T> {
    private final Pages pages = new Pages();
    private final Deque<T> fetched = new ArrayDeque<>();
    private boolean isLastPartial;

    @Override
    public boolean hasNext() {
      while (fetched.size() <= (isLastPartial ? 1 : 0) && pages.hasNext()) {
        Page<T> page = pages.next();
        for (T item : page.items()) {
          fetched.add(isLastPartial ? joinParts.apply(fetched.removeLast(), item) : item);
          isLastPartial = false;
        }
        isLastPartial |= page.partial();
      }
      return !fetched.isEmpty();
    }

    @Override
    public T next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return fetched.remove();
    }
  }
}
