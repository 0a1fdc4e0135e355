// Encodes plain structs, so that a message is declared once. A struct lists its members with FIELDS; they follow each
// other in that order. Integers, enums and bools are varints; strings, vectors and maps have their length in front; an
// optional has a flag in front, and a variant the index of its alternative.
#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "common/base/codec.h"

#define FIELDS(...)                               \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

namespace lockstep {

template <typename T>
struct Serial {
  static void put(Encoder& out, const T& value) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      out.varint(static_cast<uint64_t>(value));
    } else if constexpr (!std::is_empty_v<T>) {
      std::apply([&]<typename... F>(const F&... field) { (Serial<F>::put(out, field), ...); }, value.fields());
    }
  }
  static void get(Decoder& in, T& value) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(in.varint());
    } else if constexpr (!std::is_empty_v<T>) {
      std::apply([&]<typename... F>(F&... field) { (Serial<F>::get(in, field), ...); }, value.fields());
    }
  }
};

template <>
struct Serial<Bytes> {
  static void put(Encoder& out, const Bytes& value) { out.string(value); }
  static void get(Decoder& in, Bytes& value) { value = in.string(); }
};

template <typename T>
struct Serial<std::vector<T>> {
  static void put(Encoder& out, const std::vector<T>& items) {
    out.varint(items.size());
    for (const T& item : items) Serial<T>::put(out, item);
  }
  static void get(Decoder& in, std::vector<T>& items) {
    for (size_t left = in.count(); left > 0 && in.ok(); --left) Serial<T>::get(in, items.emplace_back());
  }
};

template <typename K, typename V, typename Less>
struct Serial<std::map<K, V, Less>> {
  static void put(Encoder& out, const std::map<K, V, Less>& items) {
    out.varint(items.size());
    for (const auto& [key, value] : items) {
      Serial<K>::put(out, key);
      Serial<V>::put(out, value);
    }
  }
  static void get(Decoder& in, std::map<K, V, Less>& items) {
    for (size_t left = in.count(); left > 0 && in.ok(); --left) {
      K key{};
      Serial<K>::get(in, key);
      Serial<V>::get(in, items[std::move(key)]);
    }
  }
};

template <typename T>
struct Serial<std::optional<T>> {
  static void put(Encoder& out, const std::optional<T>& value) {
    out.varint(value ? 1 : 0);
    if (value) Serial<T>::put(out, *value);
  }
  static void get(Decoder& in, std::optional<T>& value) {
    if (in.varint() != 0) Serial<T>::get(in, value.emplace());
  }
};

template <typename... T>
struct Serial<std::variant<T...>> {
  static void put(Encoder& out, const std::variant<T...>& value) {
    out.varint(value.index());
    std::visit([&]<typename A>(const A& chosen) { Serial<A>::put(out, chosen); }, value);
  }
  static void get(Decoder& in, std::variant<T...>& value) {
    const uint64_t wanted = in.varint();
    if (wanted >= sizeof...(T)) return in.fail();
    uint64_t index = 0;
    ((index++ == wanted ? Serial<T>::get(in, value.template emplace<T>()) : void()), ...);
  }
};

template <typename T>
Bytes serialize(const T& value) {
  Bytes bytes;
  Encoder out(bytes);
  Serial<T>::put(out, value);
  return bytes;
}

// Safe on any input. Nothing, unless `bytes` is exactly one value.
template <typename T>
std::optional<T> deserialize(View bytes) {
  Decoder in(bytes);
  T value{};
  Serial<T>::get(in, value);
  if (!in.finished()) return std::nullopt;
  return value;
}

// For std::visit: one lambda an alternative.
template <typename... Lambdas>
struct Cases : Lambdas... {
  using Lambdas::operator()...;
};
template <typename... Lambdas>
Cases(Lambdas...) -> Cases<Lambdas...>;

}  // namespace lockstep
