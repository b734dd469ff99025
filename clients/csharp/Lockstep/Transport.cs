using System.Globalization;
using System.Security.Cryptography.X509Certificates;
using System.Text.Json;
using System.Text.RegularExpressions;

namespace Lockstep;

/// <summary>A request but for its addressee.</summary>
internal sealed record Copy(HttpMethod Method, string Target, ReadOnlyMemory<byte>? Body = null);

/// <summary>Single HTTP exchanges, and the connections that are kept for them.</summary>
internal sealed partial class Transport : IDisposable
{
    public static readonly Copy Describe = new(HttpMethod.Get, "/v1/cluster");

    private const string NodeHeader = "lockstep-node";
    private const string AttemptHeader = "lockstep-attempt";
    private readonly object gate = new();
    private readonly CancellationTokenSource disposal = new();
    private readonly X509ChainPolicy? trust;
    private readonly string token;
    /// <summary>It keeps no connection, since behind a balancer only a new one can lead to another node.</summary>
    private readonly HttpMessageInvoker prober;
    private HttpMessageInvoker pool;

    public Transport(string caFile, string token)
    {
        trust = caFile == "" ? null : Trusting(caFile);
        // A token never travels in the clear.
        this.token = trust is null ? "" : token.TrimStart('\ufeff').Trim();
        (prober, pool) = (NewPool(TimeSpan.Zero), NewPool(Timeout.InfiniteTimeSpan));
    }

    public Seen Seen { get; } = new();

    /// <summary>It is cancelled once the client is disposed.</summary>
    public CancellationToken Disposal => disposal.Token;

    public void ThrowIfDisposed() => ObjectDisposedException.ThrowIf(disposal.IsCancellationRequested, typeof(LockstepClient));

    /// <summary>The exchanges that have begun go on.</summary>
    public void DropIdleConnections()
    {
        lock (gate)
        {
            pool.Dispose();
            if (!disposal.IsCancellationRequested) pool = NewPool(Timeout.InfiniteTimeSpan);
        }
    }

    /// <summary>Sends one copy. It throws only if it is cancelled. Its own answer in place of a node's is a refusal only if nothing was sent.</summary>
    public async Task<Answer> ExchangeAsync(Addressee to, Copy copy, long patienceMs, CancellationToken cancel)
    {
        using var patience = CancellationTokenSource.CreateLinkedTokenSource(cancel, Disposal);
        patience.CancelAfter(TimeSpan.FromMilliseconds(patienceMs));
        var (address, asked, presented) = (to.Address, Moment.Now, Seen.Mark);
        try
        {
            using var response = await OpenAsync(to, presented, copy, patience.Token).ConfigureAwait(false);
            var isReady = copy.Target == "/readyz" && response.IsSuccessStatusCode;
            var answer = isReady ? new("committed", new("", "", false)) : await ParseAsync(response, patience.Token).ConfigureAwait(false);
            string Header(string name) => response.Headers.NonValidated.TryGetValues(name, out var values) ? values.ToString() : "";
            // A description is given whatever mark was presented.
            if (copy != Describe && !Seen.HearMark(Header("lockstep-history"), presented))
                return new("unknown", new("disconnected", "the answer came from another branch of the history", true));
            Seen.HearEpoch(answer.Position.Epoch);
            // Only a sequencer that serves is sure to know the present time.
            var isPresent = isReady || answer.Body.Has("position") || answer.Reason.Code == "expired";
            if (isPresent && long.TryParse(Header("lockstep-log-time-ms"), CultureInfo.InvariantCulture, out var time)) Seen.HearTime(time, asked);
            return answer with { Sender = Header(NodeHeader), Attempt = Header(AttemptHeader) };
        }
        catch (HttpRequestException error) when (error.HttpRequestError
            is HttpRequestError.NameResolutionError or HttpRequestError.ConnectionError or HttpRequestError.SecureConnectionError)
        {
            return new("refused", new("unreachable", error.GetBaseException().Message, true));
        }
        catch (Exception error) when (error is HttpRequestException or IOException or ObjectDisposedException)
        {
            return new("unknown", new("disconnected", $"lost {address}: {error.GetBaseException().Message}", true));
        }
        catch (OperationCanceledException) when (!cancel.IsCancellationRequested)
        {
            return new("unknown", new("timeout", $"no answer came from {address} in time", true));
        }
    }

    /// <summary>Returns once the response's headers have come.</summary>
    public Task<HttpResponseMessage> OpenAsync(Addressee to, string mark, Copy copy, CancellationToken cancel)
    {
        // The default would resolve `..` in an id.
        var verbatim = new UriCreationOptions { DangerousDisablePathAndQueryCanonicalization = true };
        var uri = new Uri($"{(trust is null ? "http" : "https")}://{to.Address}{copy.Target}", verbatim);
        var request = new HttpRequestMessage(copy.Method, uri) { Content = copy.Body is { } bytes ? new ReadOnlyMemoryContent(bytes) : null };
        if (token != "") request.Headers.Authorization = new("Bearer", token);
        // A balancer that decodes a path could make its id or name stand for another.
        if (copy.Target.Contains('%')) request.Headers.TryAddWithoutValidation("lockstep-path", copy.Target.Split('?')[0]);
        if (mark != "") request.Headers.TryAddWithoutValidation("lockstep-history", mark);
        if (to.Identity != "") request.Headers.TryAddWithoutValidation(NodeHeader, $"{to.Node}@{to.Identity}");
        if (to.Identity != "" && to.Node != "") request.Headers.TryAddWithoutValidation("lockstep-forward", "1");
        if (to.Attempt != "") request.Headers.TryAddWithoutValidation(AttemptHeader, to.Attempt);
        return (copy == Describe ? prober : Volatile.Read(ref pool)).SendAsync(request, cancel);
    }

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

    private HttpMessageInvoker NewPool(TimeSpan lifetime) => new(new SocketsHttpHandler
    {
        UseProxy = false,
        UseCookies = false,
        AllowAutoRedirect = false,
        PooledConnectionLifetime = lifetime,
        SslOptions = { CertificateChainPolicy = trust },
    });

    public string HostAndPort(string endpoint)
    {
        if (trust is null && endpoint.StartsWith("https://", StringComparison.Ordinal))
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

    public void Dispose()
    {
        disposal.Cancel();
        prober.Dispose();
        DropIdleConnections();
    }
}
