// A trade from C++, through `lockstep proxy`, which does the routing, hedging and failover.
//
//     c++ -std=c++17 trade.cpp -lcurl -o trade
//     ./trade 127.0.0.1:7399 ORDER SELLER BUYER ITEM PRICE
//
// It needs libcurl and nlohmann/json. It exits with 0 if the order is paid, 1 if it is not, and 2 if that is not settled.

#include <curl/curl.h>

#include <algorithm>
#include <chrono>
#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>
#include <thread>

using nlohmann::json;
using namespace std::chrono_literals;

// One connection, which is kept between requests. Give each thread its own.
class Lockstep {
 public:
  explicit Lockstep(const std::string& proxy) : url_("http://" + proxy + "/v1/call") {
    if (!curl_) throw std::runtime_error("cannot start libcurl");
  }

  // Sends a call that has an id until it has an outcome, or until a repeat is of no use for now. Gives the last answer.
  json Call(json request, std::chrono::milliseconds patience = 10s) {
    const auto deadline = std::chrono::steady_clock::now() + patience;
    for (auto pause = 5ms;; pause = std::min(2 * pause, 500ms)) {
      const auto left = std::chrono::duration_cast<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
      request["timeout_ms"] = std::max(left, 1ms).count();
      json answer = Post(request.dump(), std::max(left, 0ms) + 500ms);
      const json reason = answer.value("reason", json::object());
      const auto wait = std::max(pause, std::chrono::milliseconds(reason.value("retry_after_ms", 0)));
      const bool is_final = answer["status"] == "committed" || !reason.value("retryable", true);
      if (is_final || std::chrono::steady_clock::now() + wait >= deadline) return answer;
      std::this_thread::sleep_for(wait);
    }
  }

 private:
  // Whatever is not an answer, such as a lost connection, counts as unknown.
  json Post(const std::string& body, std::chrono::milliseconds timeout) {
    std::string reply;
    curl_easy_setopt(curl_.get(), CURLOPT_URL, url_.c_str());
    curl_easy_setopt(curl_.get(), CURLOPT_PROXY, "");
    curl_easy_setopt(curl_.get(), CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(curl_.get(), CURLOPT_POSTFIELDS, body.c_str());
    curl_easy_setopt(curl_.get(), CURLOPT_TIMEOUT_MS, static_cast<long>(timeout.count()));
    curl_easy_setopt(curl_.get(), CURLOPT_WRITEFUNCTION, Append);
    curl_easy_setopt(curl_.get(), CURLOPT_WRITEDATA, &reply);
    const CURLcode code = curl_easy_perform(curl_.get());
    json answer = json::parse(reply, nullptr, /*allow_exceptions=*/false);
    if (code == CURLE_OK && answer.contains("status")) return answer;
    const char* why = code == CURLE_OK ? "the reply is not Lockstep's" : curl_easy_strerror(code);
    return {{"status", "unknown"}, {"reason", {{"message", why}, {"retryable", true}}}};
  }

  static size_t Append(char* bytes, size_t, size_t count, void* reply) {
    static_cast<std::string*>(reply)->append(bytes, count);
    return count;
  }

  std::string url_;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl_{curl_easy_init(), curl_easy_cleanup};
};

int main(int argc, char** argv) try {
  if (argc != 7) throw std::invalid_argument("usage: trade HOST:PORT ORDER SELLER BUYER ITEM PRICE");
  const std::string order = argv[2], seller = argv[3], buyer = argv[4], item = argv[5], price = argv[6];
  const std::string from = "{" + seller + "}", to = "{" + buyer + "}";
  curl_global_init(CURL_GLOBAL_DEFAULT);

  // The id makes every repeat safe, even after this program or the proxy has died.
  const json answer = Lockstep(argv[1]).Call({
      {"id", to + order},
      {"procedure", "marketplace.trade"},
      {"args", {seller, buyer, item, price}},
      {"writes", {to + "/coins", to + "/i/" + item, from + "/coins", from + "/i/" + item}},
  });
  if (answer["status"] == "committed") {
    std::cout << "paid\n";
    return 0;
  }
  // Even if this attempt was refused, an earlier one may have paid.
  const bool is_aborted = answer["status"] == "aborted";
  std::cout << (is_aborted ? "not paid: " : "send it again to find out: ") << answer.value("/reason/message"_json_pointer, "") << '\n';
  return is_aborted ? 1 : 2;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
