// The C library picks its code by processor and release, and the last bit of a result may differ between them. These
// use only arithmetic that IEEE 754 fixes, with spare bits, so that every node computes the same distances.
#pragma once

namespace lockstep::geo {

double sine(double radians);
double cosine(double radians);
double arcsine(double value);  // of 0 to 1; more counts as 1

}  // namespace lockstep::geo
