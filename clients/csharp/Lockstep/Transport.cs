using System.Globalization;
using System.Security.Cryptography.X509Certificates;
using System.Text.Json;
using System.Text.RegularExpressions;

namespace Lockstep;

/// <summary>Single HTTP exchanges, and the addresses to have them with.</summary>
internal sealed partial class Transport : IDisposable
{
    private const int DescribeTimeoutMs = 5000;
    private const int DescribeIntervalMs = 1000;
    private readonly HttpClient http;
    private readonly string scheme;
    private readonly string[] endpoints;
    private volatile string[] addresses;
    private int turn = Random.Shared.Next();
    private long describedAtMs;

    public Transport(string endpoints, string caFile, string token)
    {
        var isSecure = caFile != "";
        addresses = this.endpoints = [.. endpoints.Split(',').Select(it => HostAndPort(it.Trim(), isSecure))];
        scheme = isSecure ? "https" : "http";
        var handler = new SocketsHttpHandler { UseProxy = false, UseCookies = false, AllowAutoRedirect = false };
        if (isSecure) handler.SslOptions.CertificateChainPolicy = Trusting(caFile);
        http = new(handler) { Timeout = Timeout.InfiniteTimeSpan };
        // A token never travels in the clear.
        token = token.TrimStart('\ufeff').Trim();
        if (isSecure && token != "") http.DefaultRequestHeaders.Authorization = new("Bearer", token);
    }

    public Seen Seen { get; } = new();

    /// <summary>Whether there is one address, and it is a proxy's. A second copy of a request is then of no use.</summary>
    public bool IsProxied { get; private set; }

    public long RequestTtlMs { get; private set; }

    /// <summary>Pass it to <see cref="Leave"/> if the address that it stands for fails.</summary>
    public int Turn => Volatile.Read(ref turn);

    public string AddressAt(int turn)
    {
        var all = addresses;
        return all[(uint)turn % all.Length];
    }

    /// <summary>Moves on to the next address, once for all the requests that this one has failed.</summary>
    public void Leave(int failed)
    {
        if (Interlocked.CompareExchange(ref turn, failed + 1, failed) != failed || IsProxied) return;
        // A sequencer may have moved to another machine.
        if (Environment.TickCount64 - describedAtMs > DescribeIntervalMs) _ = DescribeAsync(default);
    }

    /// <summary>Learns the cluster from the first address that answers. Gives the reason if none does.</summary>
    public async Task<Reason?> DescribeAsync(CancellationToken cancel)
    {
        describedAtMs = Environment.TickCount64;
        var asks = endpoints.Append(AddressAt(Turn)).Distinct().Select(AskAsync).ToList();
        var failures = new List<(string Address, Reason Reason)>();
        while (asks.Count > 0)
        {
            var ask = await Task.WhenAny(asks).ConfigureAwait(false);
            asks.Remove(ask);
            var (address, answer) = await ask.ConfigureAwait(false);
            if (answer.Body.Has("nodes"))
            {
                Follow(address, answer.Body);
                return null;
            }
            failures.Add((address, answer.Reason));
        }
        var all = string.Join("; ", failures.Select(it => $"{it.Address}: {it.Reason.Message}"));
        return failures.Select(it => it.Reason).FirstOrDefault(it => !it.Retryable)
            ?? new("unreachable", $"cannot reach a cluster: {all}. Is it running, and is that its endpoint?", true);

        async Task<(string, Answer)> AskAsync(string address) =>
            (address, await ExchangeAsync(address, HttpMethod.Get, "/v1/cluster", null, DescribeTimeoutMs, cancel).ConfigureAwait(false));
    }

    private void Follow(string asked, JsonElement cluster)
    {
        var nodes = cluster.List("nodes", it => (Address: it.Text("address"), IsSequencer: it.Has("lane")));
        RequestTtlMs = 1000 * cluster.Number("request_ttl_s");
        IsProxied = endpoints.Length == 1 && nodes.DistinctBy(it => it.Address).Count() == 1;
        // Any other address is a balancer's or a tunnel's, behind which the nodes may be out of reach.
        if (IsProxied || !nodes.Any(it => it.Address == asked)) return;
        var others = endpoints.Except(nodes.Select(it => it.Address));
        addresses = [.. nodes.Where(it => it.IsSequencer).Select(it => it.Address).Union(others).Order(StringComparer.Ordinal)];
    }

    /// <summary>Sends one copy. It throws only if it is cancelled, and is refused only if it surely had no effect.</summary>
    public async Task<Answer> ExchangeAsync(
        string address, HttpMethod method, string target, ReadOnlyMemory<byte>? body, long patienceMs, CancellationToken cancel)
    {
        using var patience = CancellationTokenSource.CreateLinkedTokenSource(cancel);
        patience.CancelAfter(TimeSpan.FromMilliseconds(patienceMs));
        var (asked, presented) = (Moment.Now, Seen.Mark);
        try
        {
            using var request = Request(address, method, target, body);
            if (presented != "") request.Headers.TryAddWithoutValidation("lockstep-history", presented);
            using var response = await http.SendAsync(request, patience.Token).ConfigureAwait(false);
            var isReady = target == "/readyz" && response.IsSuccessStatusCode;
            var answer = isReady ? new("committed", new("", "", false)) : await ParseAsync(response, patience.Token).ConfigureAwait(false);
            string Header(string name) => response.Headers.NonValidated.TryGetValues(name, out var values) ? values.ToString() : "";
            Seen.HearMark(Header("lockstep-history"), presented);
            Seen.HearEpoch(answer.Position.Epoch);
            // Only a sequencer that serves is sure to know the present time.
            var isPresent = isReady || answer.Body.Has("position") || answer.Reason.Code == "expired";
            if (isPresent && long.TryParse(Header("lockstep-log-time-ms"), CultureInfo.InvariantCulture, out var time)) Seen.HearTime(time, asked);
            return answer;
        }
        catch (HttpRequestException error) when (error.HttpRequestError
            is HttpRequestError.NameResolutionError or HttpRequestError.ConnectionError or HttpRequestError.SecureConnectionError)
        {
            return new("refused", new("unreachable", error.GetBaseException().Message, true));
        }
        catch (Exception error) when (error is HttpRequestException or IOException)
        {
            return new("unknown", new("disconnected", $"lost {address}: {error.GetBaseException().Message}", true));
        }
        catch (OperationCanceledException) when (!cancel.IsCancellationRequested)
        {
            return new("unknown", new("timeout", $"no answer came from {address} in time", true));
        }
    }

    /// <summary>Returns once the response's headers have come.</summary>
    public Task<HttpResponseMessage> OpenAsync(string address, string target, ReadOnlyMemory<byte> body, CancellationToken cancel) =>
        http.SendAsync(Request(address, HttpMethod.Post, target, body), HttpCompletionOption.ResponseHeadersRead, cancel);

    /// <summary>What is not the API's own, such as a balancer's error page, leaves the request in doubt.</summary>
    public static async Task<Answer> ParseAsync(HttpResponseMessage response, CancellationToken cancel)
    {
        try
        {
            var body = JsonSerializer.Deserialize<JsonElement>(await response.Content.ReadAsByteArrayAsync(cancel).ConfigureAwait(false));
            if (body.Text("status") is "committed" or "aborted" or "saved" or "refused" or "unknown" || body.Has("nodes")) return new(body);
        }
        catch (JsonException) { }
        return new("unknown", new("disconnected", $"HTTP {(int)response.StatusCode} came with no answer of Lockstep's", true));
    }

    private HttpRequestMessage Request(string address, HttpMethod method, string target, ReadOnlyMemory<byte>? body)
    {
        // The default would resolve `..` in an id.
        var uri = new Uri($"{scheme}://{address}{target}", new UriCreationOptions { DangerousDisablePathAndQueryCanonicalization = true });
        return new(method, uri) { Content = body is { } bytes ? new ReadOnlyMemoryContent(bytes) : null };
    }

    private static string HostAndPort(string endpoint, bool isSecure)
    {
        if (!isSecure && endpoint.StartsWith("https://", StringComparison.Ordinal))
            throw new ArgumentException($"`{endpoint}` needs a CA: set LOCKSTEP_CA");
        var match = Endpoint().Match(endpoint);
        var isValid = match.Success && Uri.TryCreate($"http://{match.Groups[1]}", UriKind.Absolute, out _);
        return isValid ? match.Groups[1].Value : throw new ArgumentException($"`{endpoint}` is not HOST:PORT");
    }

    [GeneratedRegex("^(?:https?://)?([^/@?#]+:[0-9]+)/?$")]
    private static partial Regex Endpoint();

    private static X509ChainPolicy Trusting(string caFile)
    {
        var policy = new X509ChainPolicy
        {
            TrustMode = X509ChainTrustMode.CustomRootTrust,
            RevocationMode = X509RevocationMode.NoCheck,
            DisableCertificateDownloads = true,
        };
        policy.CustomTrustStore.ImportFromPem(File.ReadAllText(caFile).Replace('\ufeff', '\n'));
        return policy.CustomTrustStore.Count > 0 ? policy : throw new ArgumentException($"{caFile} holds no certificate");
    }

    public void Dispose() => http.Dispose();
}
